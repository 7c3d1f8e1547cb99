package officerpage

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"tolvera.example/oncopool/internal/site/archive"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/versions"
)

// action carries out one form. ctx names the officer.
type action func(ctx context.Context, form url.Values) (control.Status, error)

func (p *page) registerActions(mux *http.ServeMux) {
	addAction := func(path, confirmation string, run action) {
		mux.HandleFunc("POST "+path, func(w http.ResponseWriter, r *http.Request) { p.serveAction(w, r, confirmation, run) })
	}
	addCommand := func(path, confirmation string, parse func(url.Values) (control.Command, error)) {
		addAction(path, confirmation, func(ctx context.Context, form url.Values) (control.Status, error) {
			command, err := parse(form)
			if err != nil {
				return control.Status{}, err
			}
			return control.SendCommand(ctx, p.Site, command)
		})
	}
	addAction("/enable", "The site is enabled.", p.enableSite)
	addAction("/withdraw", "", p.withdrawPatients)
	addCommand("/pause", "The site is paused.", func(url.Values) (control.Command, error) { return control.Command{Mode: control.ModePaused}, nil })
	addCommand("/confirm-growth", "The growth of the limit is confirmed.", func(url.Values) (control.Command, error) {
		return control.Command{ConfirmGrowth: true}, nil
	})
	addCommand("/allowance", "The yearly allowance is set.", func(form url.Values) (command control.Command, err error) {
		command.YearlyAllowance, err = parsePoints(form, "allowance")
		return command, err
	})
	addCommand("/limit", "The limit is fixed.", func(form url.Values) (command control.Command, err error) {
		command.BudgetLimit, err = parsePoints(form, "limit")
		return command, err
	})
	addAction("/deny", "", func(ctx context.Context, form url.Values) (control.Status, error) {
		return archive.SendCheckedCommand(ctx, p.Site, control.Command{Denied: []string{strings.TrimSpace(form.Get("requester"))}})
	})
	addAction("/allow", "", func(ctx context.Context, form url.Values) (control.Status, error) {
		return archive.SendCheckedCommand(ctx, p.Site, control.Command{Allowed: []string{form.Get("denied")}})
	})
}

// newResultNotice is green only if the action has affected everyone whom it names.
// confirmation is that of an action that names nobody, and so has no effect.
func newResultNotice(effect *control.Effect, confirmation string) notice {
	switch {
	case effect == nil:
		return notice{noticeSuccess, confirmation}
	case effect.IsComplete():
		return notice{noticeSuccess, effect.Summary}
	}
	return notice{noticeDanger, effect.Summary}
}

// serveAction redirects, so that a reload repeats nothing. After an error it responds with what the officer typed.
func (p *page) serveAction(w http.ResponseWriter, r *http.Request, confirmation string, run action) {
	current, form, result := getSession(r), r.PostForm, make(chan error, 1)
	current.beginAction()
	go func() {
		status, err := run(control.WithActor(p.lifetime, current.formatActor()), form)
		if err != nil {
			current.endAction(notice{noticeDanger, err.Error()})
		} else {
			current.endAction(append([]notice{newResultNotice(status.Effect, confirmation)}, listWarnings(status.Warnings)...)...)
		}
		result <- err
	}()
	select {
	case err := <-result:
		if err != nil {
			p.writeOverview(w, r, http.StatusUnprocessableEntity)
			return
		}
	case <-time.After(p.ActionTimeout):
	}
	http.Redirect(w, r, "/", http.StatusSeeOther)
}

func (p *page) enableSite(ctx context.Context, form url.Values) (control.Status, error) {
	if form.Has("growth_stated") && !form.Has("confirm_growth") {
		return control.Status{}, errors.New("nothing was changed; confirm the growth of the limit, or first set a fixed limit")
	}
	return control.SendCommand(ctx, p.Site, control.Command{Mode: control.ModeEnabled, ConfirmGrowth: form.Has("confirm_growth")})
}

func (p *page) withdrawPatients(ctx context.Context, form url.Values) (control.Status, error) {
	if !form.Has("confirm_permanent") {
		return control.Status{}, errors.New("nothing was withdrawn; confirm that the withdrawal is permanent")
	}
	patientIDs, err := versions.ReadPatientIDs(strings.NewReader(form.Get("patient_ids")))
	if err != nil {
		return control.Status{}, err
	}
	p.withdrawalMutex.Lock()
	defer p.withdrawalMutex.Unlock()
	return p.Versions.WithdrawPatients(ctx, patientIDs, form.Has("allow_unknown"))
}

func parsePoints(form url.Values, field string) (*uint64, error) {
	points, err := strconv.ParseUint(strings.TrimSpace(form.Get(field)), 10, 63)
	if err != nil {
		return nil, fmt.Errorf("the %s %.40q is not a whole number of points", field, form.Get(field))
	}
	return &points, nil
}

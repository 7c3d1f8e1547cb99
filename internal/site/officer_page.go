package site

import (
	"context"

	"tolvera.example/oncopool/internal/method/vocabulary"
	"tolvera.example/oncopool/internal/site/officerpage"
)

// startOfficerPage does nothing unless the page is configured.
func (s *site) startOfficerPage(ctx context.Context) error {
	if s.cfg.OfficerPage == nil {
		return nil
	}
	serve, err := officerpage.Listen(ctx, officerpage.Options{
		Site: s.cfg, Versions: s.versions, Logger: s.logger, GetVersion: s.reconciled.Load, GetTime: s.getTime, ActionTimeout: officerpage.DefaultActionTimeout,
		GetVocabulary: func() *vocabulary.Vocabulary { return s.definitions.Load().Active.Vocabulary },
		CheckStore: func(ctx context.Context) error {
			_, _, err := s.settingsRegister.Load(ctx)
			return err
		},
	})
	if err == nil {
		s.tasks.Go(serve)
	}
	return err
}

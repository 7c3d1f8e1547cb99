package versions

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"runtime/debug"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/definitions"
	"tolvera.example/oncopool/internal/platform/durable"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/disclosure"
)

// Task is work that opens evidence versions from data_dir, and so takes a multiple of the memory that serving does. A running
// site passes it to the process of the command that caused it, or else to a worker process. See journal/site-workers.md.
// The site can abandon that process, which may resume at any time. So a task takes no lock, and changes no file that a head names.
type Task[Input, Result any] struct {
	name    string
	execute func(context.Context, *Store, Input) (Result, error)
}

// taskTimeoutPerMiB is about six times what a rebuild takes for each MiB of evidence. A worker
// that replaced a working process would double the time, and take the same memory beside it.
const taskTimeoutPerMiB = 3 * time.Second

// encodedTasks maps the name of each Task to its function on an encoded input.
var encodedTasks = map[string]func(context.Context, *Store, []byte) (any, error){}

// taskErrors lists the errors that errors.Is still finds after another process has run a task.
var taskErrors = []error{ErrNotReproducible, disclosure.ErrUnknownTherapies}

// taskDecoder takes the lists and strings of any command. Its options are valid.
var taskDecoder, _ = cbor.DecOptions{MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32, UTF8: cbor.UTF8DecodeInvalid}.DecMode()

// NewTask registers a task, so it must initialize a package variable. Input and Result are encoded as CBOR. name completes "cannot ...".
func NewTask[Input, Result any](name string, execute func(context.Context, *Store, Input) (Result, error)) Task[Input, Result] {
	encodedTasks[name] = func(ctx context.Context, store *Store, encoded []byte) (any, error) {
		var input Input
		if err := taskDecoder.Unmarshal(encoded, &input); err != nil {
			return nil, err
		}
		return execute(ctx, store, input)
	}
	return Task[Input, Result]{name, execute}
}

// taskRequest has what a task takes from the site's memory. The site's configuration and definition files may have changed since its start.
type taskRequest struct {
	Name           string
	Input          cbor.RawMessage
	NetworkVersion int
	OwnDefinition  ownDefinition
	// The remaining fields describe the definition of the Store.
	DefinitionKey     wire.DefinitionKey
	EncodedDefinition []byte
	DefinitionDigest  string
}

type taskResponse struct {
	Result cbor.RawMessage
	Error  string
	// ErrorIndex is -1, or an index into taskErrors.
	ErrorIndex int
	// IsSystemError is the result of durable.IsSystemError, as after a write to a full disk.
	IsSystemError bool
}

// taskError is the error of a task that another process ran. cause is nil or one of taskErrors.
type taskError struct {
	message string
	cause   error
}

func (e taskError) Error() string { return e.message }

func (e taskError) Unwrap() error { return e.cause }

// Run returns the result of the task on store. It wraps ErrWorkerFailed if the process that ran it gave none.
func (t Task[Input, Result]) Run(ctx context.Context, store *Store, input Input) (result Result, err error) {
	if store.workers == nil {
		defer lowerGCPercent()()
		return t.execute(ctx, store, input)
	}
	fileBytes, isKnown := store.findLargestFileSize()
	if isKnown && fileBytes < store.workers.minFileBytes {
		return t.execute(ctx, store, input)
	}
	ctx = control.WithMinTaskTimeout(ctx, time.Duration(fileBytes>>20)*taskTimeoutPerMiB)
	request := wire.Marshal(taskRequest{
		t.name, wire.Marshal(input), config.GetNetworkVersion(), store.workers.ownDefinition,
		store.definitionKey, store.encodedDefinition, store.getDefinitionDigest(),
	})
	var response taskResponse
	runInSender := control.GetSenderRunner(ctx)
	if runInSender != nil {
		response, err = decodeResponse(runInSender(ctx, request))
	}
	// An error outside taskErrors can be due to the limits, the environment or a signal of the command's process.
	if runInSender == nil || err != nil || response.Error != "" && response.ErrorIndex < 0 {
		response, err = store.workers.runTask(ctx, t.name, workerInput{store.cfg.DataDir, store.Secret, request})
	}
	switch {
	case err != nil:
		return result, err
	case response.ErrorIndex >= 0:
		return result, taskError{response.Error, taskErrors[response.ErrorIndex]}
	case response.Error != "":
		return result, taskError{message: response.Error}
	}
	return result, taskDecoder.Unmarshal(response.Result, &result)
}

// decodeResponse takes the results of a control.TaskRunner.
func decodeResponse(output []byte, err error) (response taskResponse, _ error) {
	if err == nil {
		err = taskDecoder.Unmarshal(output, &response)
	}
	if err == nil && response.ErrorIndex >= len(taskErrors) {
		err = fmt.Errorf("the task's response has the error index %d, expected less than %d", response.ErrorIndex, len(taskErrors))
	}
	return response, err
}

// findLargestFileSize returns the size of the largest evidence file, or -1 if there is none.
func (v *Store) findLargestFileSize() (fileBytes int64, isKnown bool) {
	head, err := v.ReadHead()
	// An import writes the file of the next version before the head names it.
	numbers := []uint64{head.getNextNumber()}
	for _, name := range head.Lineage {
		numbers = append(numbers, name.Number)
	}
	fileBytes = -1
	for _, number := range numbers {
		if info, err := os.Stat(v.getPath(number)); err == nil {
			fileBytes = max(fileBytes, info.Size())
		}
	}
	return fileBytes, err == nil
}

// OfferProcess returns a context whose commands let the site run its tasks in this process.
func OfferProcess(ctx context.Context, cfg *config.Site) context.Context {
	return control.OfferRunner(ctx, func(ctx context.Context, request []byte) ([]byte, error) {
		store, err := NewStore(cfg, nil)
		if err != nil {
			return nil, err
		}
		return store.executeTask(ctx, request)
	})
}

// executeTask returns the encoded taskResponse. Its error means that this process cannot run the task, or was interrupted.
func (v *Store) executeTask(ctx context.Context, encodedRequest []byte) ([]byte, error) {
	var request taskRequest
	if err := taskDecoder.Unmarshal(encodedRequest, &request); err != nil {
		return nil, err
	}
	execute := encodedTasks[request.Name]
	if execute == nil {
		return nil, fmt.Errorf("the task %q is unknown", request.Name)
	}
	config.RaiseNetworkVersion(request.NetworkVersion)
	definition, err := request.resolveDefinition()
	if err != nil {
		return nil, err
	}
	defer debug.FreeOSMemory() // The site may load the task's version next, while this process waits.
	defer lowerGCPercent()()
	result, err := execute(ctx, v.WithDefinition(definition), request.Input)
	response := taskResponse{Result: wire.Marshal(result), ErrorIndex: slices.IndexFunc(taskErrors, func(target error) bool { return errors.Is(err, target) })}
	if err != nil {
		response.Error, response.IsSystemError = err.Error(), durable.IsSystemError(err)
	}
	return wire.Marshal(response), ctx.Err()
}

func (r *taskRequest) resolveDefinition() (*definitions.Loaded, error) {
	configured, err := (&config.Network{DefaultEndpoint: r.OwnDefinition.DefaultEndpoint}).ParseDefinition(r.OwnDefinition.Files)
	if err != nil {
		return nil, err
	}
	var state wire.DefinitionState
	if r.EncodedDefinition != nil {
		state.Active = r.DefinitionKey
	}
	set, err := definitions.NewSet(configured).Resolve(state, func(wire.DefinitionKey) ([]byte, error) { return r.EncodedDefinition, nil })
	if err == nil && set.Active.HexDigest != r.DefinitionDigest {
		err = fmt.Errorf("the task's definition has the digest %s, expected %s", set.Active.HexDigest, r.DefinitionDigest)
	}
	return set.Active, err
}

// fileReference names the file from which a version was opened. An import can write another one under the same number. Its zero value names none.
type fileReference struct {
	Number   uint64
	Identity disclosure.FileIdentity
}

// newFileReference accepts nil.
func newFileReference(version *disclosure.Version) fileReference {
	if version == nil {
		return fileReference{}
	}
	return fileReference{version.Number(), version.GetFileIdentity()}
}

// openReference returns nil for the zero reference.
func (v *Store) openReference(reference fileReference) (*disclosure.Version, error) {
	if reference.Number == 0 {
		return nil, nil
	}
	version, err := v.OpenWithAnyDefinition(reference.Number)
	if err == nil && version.GetFileIdentity() != reference.Identity {
		return nil, fmt.Errorf("%w: %s changed after the site had opened it", disclosure.ErrCorrupt, v.getPath(reference.Number))
	}
	return version, err
}

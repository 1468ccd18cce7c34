// Package joinpage runs a relay whose network and limits come from a form on its admin port, for volunteers without a terminal.
package joinpage

import (
	"context"
	_ "embed"
	"errors"
	"html/template"
	"net/http"
	"sync"

	"lirra.example/lirra/internal/app/lifecycle"
	"lirra.example/lirra/internal/app/relayapp"
	"lirra.example/lirra/internal/app/statuspage"
	"lirra.example/lirra/volunteer"
)

const (
	formPath = "/join"
	// maxFormSize is far above the size of a network string.
	maxFormSize = 64 << 10
)

//go:embed join.html
var formSource string

var formTemplate = template.Must(template.New("join").Parse(formSource))

// Config is the role of a relay with a form.
type Config struct {
	// HandleStart is called once the form or the stored relay is about to be served.
	HandleStart func()
}

// GetRole implements lifecycle.RoleConfig.
func (*Config) GetRole() lifecycle.Role { return lifecycle.RoleRelay }

// storedConfig starts a relay as `lirra relay` without flags does.
var storedConfig = relayapp.RelayConfig{EnablePortMapping: true, InheritedSettings: ^volunteer.Settings(0)}

// service runs at most one relay at a time.
type service struct {
	lifetime context.Context
	node     lifecycle.NodeConfig
	// failures receives the fatal error of a relay.
	failures chan error

	mutex sync.Mutex
	// relay is nil until a start has succeeded, and startError then explains the last failure of stored settings.
	relay      *runningRelay
	startError error
}

type runningRelay struct {
	*lifecycle.Service
	handler http.Handler
	stop    func()
}

// StartService implements lifecycle.RoleConfig. A relay that has joined before starts at once.
func (c *Config) StartService(ctx context.Context, node lifecycle.NodeConfig) (*lifecycle.Service, error) {
	s := &service{lifetime: ctx, node: node, failures: make(chan error, 1)}
	if err := s.startRelay(storedConfig); !errors.Is(err, volunteer.ErrNoNetwork) {
		s.startError = err
	}
	c.HandleStart()
	return &lifecycle.Service{Run: s.runUntilStopped, FillStatus: s.fillStatus, Handlers: map[string]http.Handler{
		"GET " + formPath:  http.HandlerFunc(s.showForm),
		"POST " + formPath: http.HandlerFunc(s.submitForm),
		"GET /page.css":    new(statuspage.Page).BuildHandlers()["GET /page.css"],
		"/":                http.HandlerFunc(s.serveRelayPage),
	}}, nil
}

// startRelay needs the mutex, and no running relay.
func (s *service) startRelay(config relayapp.RelayConfig) error {
	if err := s.lifetime.Err(); err != nil {
		return err
	}
	started, err := config.StartService(s.lifetime, s.node)
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	for pattern, handler := range started.Handlers {
		mux.Handle(pattern, handler)
	}
	ctx, cancel := context.WithCancel(s.lifetime)
	var running sync.WaitGroup
	running.Go(func() {
		if err := started.Run(ctx); err != nil {
			select {
			case s.failures <- err:
			default:
			}
		}
	})
	s.relay = &runningRelay{started, mux, func() { cancel(); running.Wait() }}
	return nil
}

// stopRelay needs the mutex.
func (s *service) stopRelay() {
	if s.relay != nil {
		s.relay.stop()
		s.relay = nil
	}
}

func (s *service) runUntilStopped(ctx context.Context) (err error) {
	select {
	case <-ctx.Done():
	case err = <-s.failures:
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.stopRelay(); len(s.failures) > 0 {
		err = errors.Join(err, <-s.failures)
	}
	return err
}

func (s *service) getRelay() (*runningRelay, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.relay, s.startError
}

func (s *service) fillStatus(status *lifecycle.Status) {
	if relay, err := s.getRelay(); relay != nil {
		status.ListenAddress = relay.Address
		relay.FillStatus(status)
	} else {
		const state = "waiting for the operator's link"
		status.Details, status.NotReadyReason = &relayapp.Status{Status: volunteer.Status{State: state}}, state
		status.AddWarning(err)
	}
	status.Details.(*relayapp.Status).SettingsPath = formPath
}

func (s *service) serveRelayPage(writer http.ResponseWriter, request *http.Request) {
	if relay, _ := s.getRelay(); relay != nil {
		relay.handler.ServeHTTP(writer, request)
	} else if request.URL.Path == "/" {
		s.showForm(writer, request)
	} else {
		http.Error(writer, "the relay has not joined a network", http.StatusConflict)
	}
}

func (s *service) showForm(writer http.ResponseWriter, _ *http.Request) {
	shown := newDefaultForm()
	if relay, err := s.getRelay(); relay != nil {
		shown = newFilledForm(relay.getStatus())
	} else if err != nil {
		shown.Error = err.Error()
	}
	writeForm(writer, http.StatusOK, shown)
}

func (r *runningRelay) getStatus() *volunteer.Status {
	var status lifecycle.Status
	r.FillStatus(&status)
	return &status.Details.(*relayapp.Status).Status
}

func (s *service) submitForm(writer http.ResponseWriter, request *http.Request) {
	request.Body = http.MaxBytesReader(writer, request.Body, maxFormSize)
	if err := request.ParseForm(); err != nil {
		http.Error(writer, "cannot read the form: "+err.Error(), http.StatusBadRequest)
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	submitted := readForm(request.PostForm, s.relay != nil)
	config, err := submitted.parseFields(storedConfig)
	if err == nil {
		err = s.replaceRelay(config)
	}
	if err != nil {
		submitted.Error = err.Error()
		writeForm(writer, http.StatusUnprocessableEntity, submitted)
		return
	}
	http.Redirect(writer, request, "/", http.StatusSeeOther)
}

// replaceRelay keeps a pause, and returns to the stored settings if config does not start. It needs the mutex.
func (s *service) replaceRelay(config relayapp.RelayConfig) error {
	previous := storedConfig
	previous.StartPaused = s.relay != nil && s.relay.getStatus().State == volunteer.StatePaused
	config.StartPaused = previous.StartPaused
	wasRunning := s.relay != nil
	s.stopRelay()
	err := s.startRelay(config)
	if err != nil && wasRunning {
		s.startError = s.startRelay(previous)
	}
	return err
}

func writeForm(writer http.ResponseWriter, statusCode int, shown form) {
	writer.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; form-action 'self'")
	writer.Header().Set("Content-Type", "text/html; charset=utf-8")
	writer.WriteHeader(statusCode)
	_ = formTemplate.Execute(writer, shown) // It fails only if the client has disconnected.
}

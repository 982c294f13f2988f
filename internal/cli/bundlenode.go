package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"sluice.dev/sluice/internal/base/threads"
	"sluice.dev/sluice/internal/node"
	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/guest"
	"sluice.dev/sluice/internal/protocol/broker"
	"sluice.dev/sluice/internal/protocol/launch"
)

// runBundleNode is sluice.Main for a bundle, which has no executable of its own. A supervisor runs its own program for that.
func runBundleNode() int {
	ended := make(chan error, 2)
	go func() {
		ended <- node.RunLoaded(func(config launch.Config) (app.Runtime, error) {
			runtime, err := startGuests(config)
			if err != nil {
				return nil, err
			}
			context.AfterFunc(runtime.Context(), func() {
				if cause := context.Cause(runtime.Context()); !errors.Is(cause, guest.ErrShutDown) {
					ended <- cause
				}
			})
			return runtime, nil
		})
	}()
	if err := <-ended; err != nil {
		// A verdict quotes the log's last line.
		fmt.Fprintln(os.Stderr, launch.StopPrefix+strings.Join(strings.Fields(err.Error()), " "))
		return exitFailed
	}
	return 0
}

func startGuests(config launch.Config) (*guest.Runtime, error) {
	supervisor := broker.NewDialer(os.NewFile(launch.GuestsFD, "guests"))
	guests := guest.Config{
		Output: os.Stderr, Limits: config.Limits, Cores: threads.Cores(), Spares: !config.Confined && !launch.Sealed(),
		Expected: config.Guests - 1, // One of those may be for tasks.
		Start: func(ctx context.Context) (launch.Guest, error) {
			files, err := supervisor.Ask(ctx, "guest")
			if err != nil {
				return launch.Guest{}, err
			}
			return launch.GuestOf(files)
		},
	}
	guests.Inspected = launch.Inspected()
	if config.Confined {
		guests.Dial = node.Dial
	}
	return guest.Start(context.Background(), guests)
}

//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lirra.example/lirra/internal/app/localnet"
	"lirra.example/lirra/internal/testing/audit"
	"lirra.example/lirra/internal/testing/audit/lab"
)

const httpFlagUsage = "open half of the flows with HTTP CONNECT instead of SOCKS5"

func newRunCommand() *cobra.Command {
	command := &cobra.Command{Use: "run", Short: "Run the whole audit in network namespaces, as root", Args: cobra.NoArgs}
	outputDirectory := addRequiredFlag(command, "output-dir", "new directory for records and logs")
	var config lab.Config
	command.Flags().StringSliceVar(&config.Phases, "phases", lab.PhaseNames, "phases to run")
	command.Flags().UintVar(&config.LossPerMille, "loss-per-mille", 0, "packets in 1,000 that the router drops at random, except the origin's; a path crosses it twice")
	command.Flags().BoolVar(&config.HasNAT, "nat", false, "put two senders and a third of the relays behind cone and symmetric NATs")
	command.Flags().BoolVar(&config.BlocksUDP, "block-udp", false, "drop the senders' UDP during all phases")
	command.Flags().BoolVar(&config.UsesHTTP, "http", false, httpFlagUsage)
	command.Flags().BoolVar(&config.UsesTUN, "tun", false, "connect through the senders' TUN devices instead of their proxies")
	command.Flags().BoolVar(&config.HasSlowLinks, "slow-links", false, "give each user 8 Mbit/s with a round trip of 200 ms, shared with a plain TCP download")
	command.MarkFlagsMutuallyExclusive("tun", "http")
	command.RunE = func(*cobra.Command, []string) error {
		if config.LossPerMille >= 1000 {
			return fmt.Errorf("--loss-per-mille is %d, expected less than 1000", config.LossPerMille)
		}
		if err := os.Mkdir(*outputDirectory, 0o700); err != nil {
			return err
		}
		faultLog, err := os.Create(filepath.Join(*outputDirectory, "faults.txt"))
		if err != nil {
			return err
		}
		defer faultLog.Close()
		config.OutputDirectory, config.FaultLog = *outputDirectory, io.MultiWriter(faultLog, os.Stderr)
		if config.Audit, err = os.Executable(); err != nil {
			return err
		}
		if config.Lirra, err = localnet.FindExecutable(command.Context(), *outputDirectory); err != nil {
			return err
		}
		return errors.Join(lab.Run(command.Context(), config), checkRecords(*outputDirectory, faultLog.Name()))
	}
	return command
}

func newCheckCommand() *cobra.Command {
	command := &cobra.Command{Use: "check DIRECTORY", Short: "Check all records below a directory", Args: cobra.ExactArgs(1)}
	faultPath := addRequiredFlag(command, "faults", "file with one line START END ROLE HOST ACTION per fault")
	command.RunE = func(_ *cobra.Command, arguments []string) error { return checkRecords(arguments[0], *faultPath) }
	return command
}

func checkRecords(directory, faultPath string) error {
	text, readError := os.ReadFile(faultPath)
	faults, parseError := audit.ParseFaults(string(text))
	records, err := audit.ReadRecords(directory)
	if err = errors.Join(readError, parseError, err); err != nil {
		return err
	}
	report := audit.Check(records, faults)
	if report.Print(os.Stdout); len(report.Violations) > 0 {
		return fmt.Errorf("violated rules: %d", len(report.Violations))
	}
	return nil
}

func resolveAddress(text string) (netip.AddrPort, error) {
	if text == "" {
		return netip.AddrPort{}, nil
	}
	address, err := net.ResolveTCPAddr("tcp", text)
	return netip.AddrPortFrom(address.AddrPort().Addr().Unmap(), address.AddrPort().Port()), err
}

func newOriginCommand() *cobra.Command {
	command := &cobra.Command{Use: "origin", Short: "Serve and record flows until SIGTERM", Args: cobra.NoArgs}
	outputDirectory := addRequiredFlag(command, "output-dir", "directory for the record")
	listenAddress := addRequiredFlag(command, "listen", "local HOST:PORT")
	command.RunE = func(*cobra.Command, []string) error {
		listener, err := net.Listen("tcp", *listenAddress)
		if err != nil {
			return err
		}
		recorder, err := audit.NewRecorder(*outputDirectory, "origin")
		if err != nil {
			return err
		}
		return errors.Join(audit.RunOrigin(command.Context(), listener.(*net.TCPListener), recorder), recorder.Close())
	}
	return command
}

func newClientCommand() *cobra.Command {
	command := &cobra.Command{Use: "client", Short: "Send and record flows through a sender's proxy", Args: cobra.NoArgs}
	outputDirectory := addRequiredFlag(command, "output-dir", "directory for the record")
	name := addRequiredFlag(command, "name", "HOST of this client's sender in the fault log")
	proxyAddress := command.Flags().String("proxy", "", "HOST:PORT of the sender; omit it for a sender with --tun")
	originAddress := addRequiredFlag(command, "origin", "HOST:PORT of the origin")
	rate := command.Flags().Uint("rate", 6, "new flows per second, about 100 kB each")
	duration := command.Flags().Duration("duration", time.Hour, "time after which no flow starts, as after SIGTERM")
	usesHTTP := command.Flags().Bool("http", false, httpFlagUsage)
	plansJSON := command.Flags().String("plans", "", `flows to run at once instead of random ones, such as [{"DownloadBytes":1000}]`)
	command.RunE = func(*cobra.Command, []string) error {
		if *rate == 0 || *name == "" {
			return errors.New("--rate must be positive and --name must not be empty")
		}
		var plans []audit.Plan
		if *plansJSON != "" {
			if err := json.Unmarshal([]byte(*plansJSON), &plans); err != nil {
				return fmt.Errorf("--plans: %w", err)
			}
		}
		proxy, proxyError := resolveAddress(*proxyAddress)
		origin, originError := resolveAddress(*originAddress)
		recorder, err := audit.NewRecorder(*outputDirectory, "client")
		if err = errors.Join(proxyError, originError, err); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(command.Context(), *duration)
		defer cancel()
		client := audit.Client{Name: *name, Proxy: proxy, Origin: origin, FlowsPerSecond: float64(*rate), Recorder: recorder, UsesHTTP: *usesHTTP}
		if plans != nil {
			client.RunPlans(plans)
		} else {
			client.Run(ctx)
		}
		return recorder.Close()
	}
	return command
}

func newProvisionCommand() *cobra.Command {
	command := &cobra.Command{Use: "provision", Short: "Prepare one node of a test network and print its lirra arguments, one per line", Args: cobra.NoArgs}
	hostsPath := addRequiredFlag(command, "hosts", "file with one line ROLE HOST per node")
	role := addRequiredFlag(command, "role", "directory, gateway, relay or sender")
	seed := addRequiredFlag(command, "seed", "secret from which every machine derives all keys")
	dataDirectory := addRequiredFlag(command, "data-dir", "directory of this node")
	index := command.Flags().Int("index", 0, "index among the nodes of the role")
	command.RunE = func(*cobra.Command, []string) error {
		text, err := os.ReadFile(*hostsPath)
		if err != nil {
			return err
		}
		hosts, err := lab.ParseHosts(string(text))
		if err != nil {
			return err
		}
		provisioner, err := lab.NewProvisioner(hosts, *seed, filepath.Join(*dataDirectory, "operator"))
		if err != nil {
			return err
		}
		arguments, err := provisioner.PrepareNode(audit.Role(*role), *index, filepath.Join(*dataDirectory, "state"))
		if err == nil {
			fmt.Println(strings.Join(arguments, "\n"))
		}
		return err
	}
	return command
}

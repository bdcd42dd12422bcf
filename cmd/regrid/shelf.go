package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/backup"
	"github.com/regrid/regrid/internal/backup/shelf"
	"github.com/regrid/regrid/internal/creds"
	"github.com/regrid/regrid/internal/remote"
)

type backupCmd struct {
	Schedule backupScheduleCmd `cmd:"" help:"Take backups until stopped, and delete old ones. Of --creds it needs only ca.pem and reader.password."`
	Now      backupNowCmd      `cmd:"" help:"Take one backup, and print its name. It deletes none."`
	List     backupListCmd     `cmd:"" help:"List the backups, newest first."`
	Cat      backupCatCmd      `cmd:"" help:"Write a backup to standard output, as for 'regrid import'."`
	Delete   backupDeleteCmd   `cmd:"" help:"Delete a backup."`
}

type shelfFlags struct {
	Backups shelf.Shelf `required:"" placeholder:"DIR" help:"Directory of the backups. It must exist."`
}

type backupNowCmd struct {
	shelfFlags
	remote.Flags
}

func (cmd *backupNowCmd) Run(ctx context.Context) error {
	b, err := cmd.take(ctx)
	if err == nil {
		fmt.Println(b.Name())
	}
	return err
}

// dial reads the credentials anew, and asks for the cluster's id, since both may have been replaced.
func (cmd *backupNowCmd) dial(ctx context.Context) (c *client.Client, cluster string, err error) {
	flags := cmd.Flags
	if flags.Creds != "" && flags.User == "" && flags.Password == "" {
		if flags.Password, err = creds.ReadPassword(filepath.Join(flags.Creds, creds.ReaderFile)); err != nil {
			return nil, "", err
		}
	}
	if c, err = dialCluster(ctx, &flags); err != nil {
		return nil, "", err
	}
	id, err := c.Query(ctx, "CLUSTER", "ID")
	if err != nil {
		c.Close()
		return nil, "", err
	}
	return c, shelf.PartOf(fmt.Sprint(id), flags.User), nil
}

func (cmd *backupNowCmd) cluster(ctx context.Context) (string, error) {
	c, cluster, err := cmd.dial(ctx)
	if err == nil {
		c.Close()
	}
	return cluster, err
}

func (cmd *backupNowCmd) take(ctx context.Context) (shelf.Backup, error) {
	c, cluster, err := cmd.dial(ctx)
	if err != nil {
		return shelf.Backup{}, err
	}
	defer c.Close()
	return cmd.Backups.Add(ctx, cluster, func(w io.Writer) error {
		_, err := backup.Export(ctx, c, w, backup.Report(os.Stderr, 10*time.Second))
		if err == nil {
			tellLimits(cmd.User)
		}
		return err
	})
}

type backupScheduleCmd struct {
	One      backupNowCmd  `embed:""`
	Every    time.Duration `default:"1h" help:"Time from the start of one backup to that of the next."`
	Keep     int           `default:"6" env:"-" help:"How many of the newest backups stay."`
	KeepDays int           `default:"7" env:"-" help:"For so many days, the last backup of each stays too."`
	HTTP     string        `name:"http" placeholder:"ADDR" help:"Serve /metrics here, without TLS or a password. It tells only times, sizes and the count of failures."`
}

func (cmd *backupScheduleCmd) Run(ctx context.Context) error {
	if cmd.Keep < 1 || cmd.Every < time.Second {
		return errors.New("--keep must be at least 1, and --every at least 1s")
	}
	if _, err := cmd.One.Backups.List(); err != nil {
		return fmt.Errorf("--backups: %w", err)
	}
	schedule := &shelf.Schedule{
		Shelf: cmd.One.Backups, Every: cmd.Every, Keep: shelf.Retention{Last: cmd.Keep, Days: cmd.KeepDays},
		Cluster: cmd.One.cluster, Take: cmd.One.take, Log: slog.New(slog.NewTextHandler(os.Stderr, nil)),
	}
	if cmd.HTTP != "" {
		server, err := serveMetrics(cmd.HTTP, schedule)
		if err != nil {
			return fmt.Errorf("--http: %w", err)
		}
		defer server.Close()
	}
	schedule.Run(ctx)
	return nil
}

func serveMetrics(addr string, metrics prometheus.Collector) (io.Closer, error) {
	const patience, maxScrapes = 10 * time.Second, 4
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return nil, err
	}
	registry, paths := prometheus.NewRegistry(), http.NewServeMux()
	registry.MustRegister(metrics)
	paths.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapes}))
	server := &http.Server{Handler: paths, ReadTimeout: patience, WriteTimeout: patience}
	go func() { _ = server.Serve(listener) }()
	return server, nil
}

type backupListCmd struct{ shelfFlags }

func (cmd *backupListCmd) Run() error {
	backups, err := cmd.Backups.List()
	for _, b := range backups {
		fmt.Printf("%s  %8s  %s\n", b.Name(), humanize.IBytes(uint64(b.Bytes)), humanize.Time(b.Began))
	}
	return err
}

type namedBackup struct {
	shelfFlags
	Name string `arg:"" help:"A name from 'regrid backup list'."`
}

type backupCatCmd struct{ namedBackup }

func (cmd *backupCatCmd) Run() error {
	path, err := cmd.Backups.Path(cmd.Name)
	if err != nil {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.Copy(os.Stdout, file)
	return err
}

type backupDeleteCmd struct{ namedBackup }

func (cmd *backupDeleteCmd) Run() error {
	path, err := cmd.Backups.Path(cmd.Name)
	if err != nil {
		return err
	}
	return os.Remove(path)
}

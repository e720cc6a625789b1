package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/security"
)

const maxCertificateDays = 10000

type certificatesCommand struct {
	Nodes     []string `arg:"" sep:"none" name:"hosts" help:"One argument per node: the host names and IP addresses that clients use for it, comma-separated."`
	OutputDir string   `default:"certificates" type:"path" placeholder:"DIR" help:"Directory of the certificate authority, which is created on first use (default: ./certificates)."`
	Days      int      `default:"820" help:"Validity of the nodes' certificates."`
}

func (c *certificatesCommand) Run() error {
	if c.Days < 1 || c.Days > maxCertificateDays {
		return fmt.Errorf("--days is %d, expected 1 to %d", c.Days, maxCertificateDays)
	}
	var nodes [][]string
	for _, hosts := range c.Nodes {
		nodes = append(nodes, strings.Split(hosts, ","))
	}
	validity := time.Duration(c.Days) * 24 * time.Hour
	paths, err := security.IssueCertificates(c.OutputDir, nodes, validity)
	if err != nil {
		return err
	}
	fmt.Printf("Copy each directory to its node, and pass it as --tls-dir. Valid until %s:\n", time.Now().Add(validity).Format(time.DateOnly))
	for _, path := range paths {
		fmt.Printf("  %s\n", path)
	}
	fmt.Printf("Give clients %s, for --ca-file.\n", filepath.Join(c.OutputDir, security.AuthorityCertificateFile))
	fmt.Printf("Keep %s secret and off the nodes; adding and renewing nodes needs it.\n", filepath.Join(c.OutputDir, security.AuthorityKeyFile))
	return nil
}

package main

import "strings"

// formatExamples returns the text that --help shows below a command's summary.
func formatExamples(lines ...string) string { return "Examples:\n\n\t" + strings.Join(lines, "\n\t") }

func (*serverCommand) Help() string {
	return formatExamples(
		"sensorlog server --name n1 --data-dir data --seeds 127.0.0.1:7086",
		"sensorlog server --name n1 --data-dir /var/lib/sensorlog --tls-dir /etc/sensorlog/tls \\",
		"  --http-address :8086 --peer-address :7086 \\",
		"  --seeds n1.example.com:7086,n2.example.com:7086,n3.example.com:7086",
	)
}

func (*devCommand) Help() string {
	return formatExamples("sensorlog dev --turbines 100", "sensorlog dev --nodes 5 --data-dir cluster -- --heal-delay 30s")
}

func (*statusCommand) Help() string {
	return formatExamples("sensorlog status --shards", "SENSORLOG_TOKEN=slt_... sensorlog status --url https://n1.example.com:8086 --ca-file ca.pem")
}

func (*nodeCommand) Help() string {
	return formatExamples("sensorlog node list", "sensorlog node drain n4", "sensorlog node remove n4 --no-wait")
}

func (*endSeriesCommand) Help() string {
	return formatExamples(
		`sensorlog end-series '{farm="f003",owner="juniper"}' --successor owner=alder`,
		`sensorlog end-series '{turbine="t00412"}' --successor turbine=t90412 --confirm`,
	)
}

func (*tokenCommand) Help() string {
	return formatExamples(
		"sensorlog token create --role admin --url https://n1.example.com:8086 --tls-dir certificates/n1.example.com",
		"sensorlog token create --role write --description 'farm f003' > f003.token",
		"sensorlog token rotate 3f9a0c71b2de --overlap 7d",
		"sensorlog token revoke 3f9a0c71b2de",
	)
}

func (*certificatesCommand) Help() string {
	return formatExamples(
		"sensorlog certificates n1.example.com n2.example.com n3.example.com",
		"sensorlog certificates n4.example.com,10.0.0.4 --output-dir certificates",
	)
}

func (*verifyCommand) Help() string {
	return formatExamples("sensorlog verify", "sensorlog verify --shard 7,12 --verbose")
}

func (*generateCommand) Help() string {
	return formatExamples("sensorlog generate --turbines 10 --duration 1m > fleet.lp", "sensorlog generate --turbines 100 --send --duration 0")
}

func (*benchCommand) Help() string {
	return formatExamples("sensorlog bench --turbines 1000 --duration 30s", "sensorlog bench --profile tidy --rate 4e6 --dashboards 100 --json result.json")
}

func (*queryCommand) Help() string {
	return formatExamples(
		`sensorlog query '{turbine="t00412"}'`,
		`sensorlog query readings 'power{turbine="t00412"}' --start now-1h --format csv`,
		`sensorlog query aggregate 'power{farm="f003"}' --start now-1d --step 10m --group-by farm`,
		`sensorlog query gaps 'power{farm="f003"}' --start now-7d --max-gap 10m`,
	)
}

func (*tieringCommand) Help() string {
	return formatExamples("sensorlog tiering set s3://sensorlog/history --after 2d", "sensorlog tiering run", "sensorlog tiering")
}

func (*retentionCommand) Help() string {
	return formatExamples("sensorlog retention", "sensorlog retention set --readings 90d --rollups 10y")
}

func (*deleteCommand) Help() string {
	return formatExamples(
		`sensorlog delete 'power{turbine="t00412"}' --start 2026-03-01T00:00:00Z --end 2026-03-02T00:00:00Z`,
		`sensorlog delete '{farm="f003"}' --confirm`,
	)
}

func (*backupCommand) Help() string {
	return formatExamples(
		"sensorlog backup /mnt/backups --keep 7", "sensorlog backup list /mnt/backups", "sensorlog backup verify /mnt/backups",
		"AWS_ACCESS_KEY_ID=... AWS_SECRET_ACCESS_KEY=... sensorlog backup s3://backups/wind --s3-endpoint https://s3.example.com",
	)
}

func (*restoreCommand) Help() string {
	return formatExamples("sensorlog restore /mnt/backups --name n1 --data-dir data --seeds 127.0.0.1:7086")
}

func (*completionCommand) Help() string {
	return formatExamples(
		"sensorlog completion bash >> ~/.bashrc",
		"sensorlog completion zsh >> ~/.zshrc",
		"sensorlog completion fish > ~/.config/fish/completions/sensorlog.fish",
	)
}

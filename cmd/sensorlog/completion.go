package main

import "fmt"

// completionScripts make each shell run sensorlog with COMP_LINE set, which prints the candidates.
var completionScripts = map[string]string{
	"bash": "complete -o default -C sensorlog sensorlog",
	"zsh":  "autoload -U +X bashcompinit && bashcompinit\ncomplete -o default -C sensorlog sensorlog",
	"fish": "complete -c sensorlog -a '(COMP_LINE=(commandline -cp) sensorlog)'",
}

type completionCommand struct {
	Shell string `arg:"" enum:"bash,zsh,fish" help:"One of ${enum}."`
}

func (c *completionCommand) Run() error {
	_, err := fmt.Println(completionScripts[c.Shell])
	return err
}

package main

import (
	"slices"
	"testing"

	"github.com/alecthomas/kong"
)

func TestConfirmationNeverComesFromTheEnvironment(t *testing.T) {
	flagCount := 0
	var visit func(command *kong.Node)
	visit = func(command *kong.Node) {
		for _, flag := range command.Flags {
			if flag.Name != "confirm" {
				continue
			}
			flagCount++
			if slices.ContainsFunc(flag.Envs, func(name string) bool { return name != "-" }) {
				t.Errorf("%s takes --confirm from %v", command.FullPath(), flag.Envs)
			}
		}
		for _, child := range command.Children {
			visit(child)
		}
	}
	visit(newParser().Model.Node)
	if flagCount < 4 {
		t.Errorf("%d commands have --confirm, expected at least 4", flagCount)
	}
}

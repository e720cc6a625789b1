package main

import (
	"reflect"
	"regexp"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

var (
	// examplePattern captures the arguments of an indented command, up to a redirection or a comment.
	examplePattern  = regexp.MustCompile(`(?m)^[ \t]+(?:\S.* )?sensorlog (.*?)(?: +[>|#].*)?$`)
	argumentPattern = regexp.MustCompile(`'[^']*'|\S+`)
)

func TestEveryCommandHasExamplesThatParse(t *testing.T) {
	acceptAnyPath := kong.MapperFunc(func(ctx *kong.DecodeContext, _ reflect.Value) error {
		_, err := ctx.Scan.PopValue("path")
		return err
	})
	for _, command := range newParser().Model.Children {
		examples := examplePattern.FindAllStringSubmatch(strings.ReplaceAll(command.Detail, "\\\n", ""), -1)
		if len(examples) == 0 || !strings.Contains(command.Detail, "sensorlog "+command.Name) {
			t.Errorf("sensorlog %s --help has no example", command.Name)
		}
		for _, example := range examples {
			arguments := argumentPattern.FindAllString(example[1], -1)
			for index := range arguments {
				arguments[index] = strings.Trim(arguments[index], "'")
			}
			parser := newParser(kong.NamedMapper("existingfile", acceptAnyPath), kong.NamedMapper("existingdir", acceptAnyPath))
			if _, err := parser.Parse(arguments); err != nil {
				t.Errorf("sensorlog %s: %v", example[1], err)
			}
		}
	}
}

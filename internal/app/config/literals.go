package config

import (
	"fmt"

	"github.com/pelletier/go-toml/v2/unstable"
	"github.com/spf13/pflag"
)

// quoteTextValues quotes the numbers that a valid TOML document assigns to text flags.
// Decoding them as numbers would turn the password 4821e3 into 4821000, and 0x10 into 16.
func quoteTextValues(content []byte, flags map[string]*pflag.Flag) (quoted []byte) {
	var copiedSize uint32
	var visitEntry func(entry *unstable.Node)
	visitEntry = func(entry *unstable.Node) {
		if entry.Kind != unstable.KeyValue {
			return
		}
		var flag *pflag.Flag
		for parts := entry.Key(); parts.Next(); {
			flag = flags[getFlagName(string(parts.Node().Data))]
		}
		switch value := entry.Value(); {
		case value.Kind == unstable.InlineTable:
			for entries := value.Children(); entries.Next(); {
				visitEntry(entries.Node())
			}
		case (value.Kind == unstable.Integer || value.Kind == unstable.Float) && flag != nil && flag.Value.Type() == "string":
			quoted = fmt.Appendf(quoted, "%s'%s'", content[copiedSize:value.Raw.Offset], value.Data)
			copiedSize = value.Raw.Offset + value.Raw.Length
		}
	}
	var parser unstable.Parser
	for parser.Reset(content); parser.NextExpression(); {
		visitEntry(parser.Expression())
	}
	return append(quoted, content[copiedSize:]...)
}

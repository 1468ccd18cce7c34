package daemon

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"math"
	"os"
	"regexp"
	"testing"

	"lirra.example/lirra/internal/identity/identitytest"
)

// evaluateRule evaluates the PromQL operators that LirraManifestOutdated uses, with one sample per metric. A comparison is 1 if it holds.
func evaluateRule(t *testing.T, expression ast.Expr, samples map[string]float64) float64 {
	switch node := expression.(type) {
	case *ast.CallExpr:
		switch argument := evaluateRule(t, node.Args[0], samples); types.ExprString(node.Fun) {
		case "abs":
			return math.Abs(argument)
		case "max", "scalar":
			return argument
		}
	case *ast.BinaryExpr:
		switch left, right := evaluateRule(t, node.X, samples), evaluateRule(t, node.Y, samples); {
		case node.Op == token.SUB:
			return left - right
		case node.Op == token.GTR && left > right, node.Op == token.LSS && left < right:
			return 1
		case node.Op == token.GTR, node.Op == token.LSS:
			return 0
		}
	}
	sample, isKnown := samples[types.ExprString(expression)]
	if !isKnown && types.ExprString(expression) != "0" {
		t.Fatalf("cannot evaluate %s", types.ExprString(expression))
	}
	return sample
}

func TestManifestAlertFiresForAnyDifferenceOfSerials(t *testing.T) {
	rules := identitytest.RequireValue(os.ReadFile("../../../deploy/alerts.yml"))
	text := regexp.MustCompile(`(?s)alert: LirraManifestOutdated.*?expr: ([^\n]*)`).FindSubmatch(rules)[1]
	expression := identitytest.RequireValue(parser.ParseExpr(string(text)))
	// scalar returns NaN while no directory is scraped.
	for directorySerial, expected := range map[float64]float64{4: 1, 5: 0, 6: 1, math.NaN(): 0} {
		samples := map[string]float64{"lirra_gateway_manifest_serial": 5, "lirra_directory_manifest_serial": directorySerial}
		if result := evaluateRule(t, expression, samples); result != expected {
			t.Errorf("%s is %v for %v, expected %v", text, result, samples, expected)
		}
	}
}

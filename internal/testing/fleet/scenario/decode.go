package scenario

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"strconv"
	"strings"
)

// table is a parsed TOML table.
type table = map[string]any

// newValueError reports that the value of the key at path is not what expected describes.
func newValueError(path string, value any, expected string) error {
	if text, isText := value.(string); isText {
		value = strconv.Quote(text)
	}
	return fmt.Errorf("%s = %v: expected %s", path, value, expected)
}

func joinPath(path, key string) string { return strings.TrimPrefix(path+"."+key, ".") }

// decodeTable fills the struct target from source and applies the defaults of omitted keys.
func decodeTable(path string, source table, target reflect.Value) error {
	var keys []string
	fields := slices.DeleteFunc(reflect.VisibleFields(target.Type()), func(field reflect.StructField) bool { return field.Anonymous })
	for _, field := range fields {
		keys = append(keys, field.Tag.Get("key"))
	}
	if err := rejectUnknownKeys(path, source, keys); err != nil {
		return err
	}
	for index, field := range fields {
		value, found := source[keys[index]]
		if !found {
			if value, found = getDefault(field); !found {
				continue
			}
		}
		if err := decodeValue(joinPath(path, keys[index]), value, target.FieldByIndex(field.Index), field.Tag); err != nil {
			return err
		}
	}
	return nil
}

func rejectUnknownKeys(path string, source table, keys []string) error {
	for _, key := range slices.Sorted(maps.Keys(source)) {
		if !slices.Contains(keys, key) {
			return fmt.Errorf("unknown key %w", newValueError(joinPath(path, key), source[key], "one of the keys "+strings.Join(keys, ", ")))
		}
	}
	return nil
}

func getDefault(field reflect.StructField) (value any, found bool) {
	if choices, isEnum := field.Tag.Lookup("enum"); isEnum {
		first, _, _ := strings.Cut(choices, ",")
		return first, true
	}
	text, found := field.Tag.Lookup("default")
	if number, err := strconv.ParseFloat(text, 64); err == nil {
		return number, true
	}
	if text == "true" {
		return true, true
	}
	return text, found
}

func decodeValue(path string, value any, target reflect.Value, tag reflect.StructTag) error {
	switch pointer := target.Addr().Interface().(type) {
	case *Distribution:
		return decodeDistribution(path, value, pointer)
	case *Window:
		return decodeWindow(path, value, pointer)
	case *string:
		return decodeString(path, value, pointer, tag)
	case *bool:
		flag, isBool := value.(bool)
		if !isBool {
			return newValueError(path, value, "true or false")
		}
		*pointer = flag
		return nil
	case *int, *int64, *float64:
		return decodeNumber(path, value, target, tag)
	}
	if target.Kind() == reflect.Slice {
		return decodeArray(path, value, target)
	}
	source, isTable := value.(table)
	if !isTable {
		return newValueError(path, value, "a table")
	}
	return decodeTable(path, source, target)
}

func decodeString(path string, value any, target *string, tag reflect.StructTag) error {
	text, isText := value.(string)
	if !isText {
		return newValueError(path, value, "a string")
	}
	if enum, isEnum := tag.Lookup("enum"); isEnum {
		if choices := strings.Split(strings.TrimPrefix(enum, ","), ","); !slices.Contains(choices, text) {
			return newValueError(path, value, "one of "+strings.Join(choices, ", "))
		}
	}
	*target = text
	return nil
}

func decodeNumber(path string, value any, target reflect.Value, tag reflect.StructTag) error {
	number, isNumber := value.(float64)
	if integer, isInteger := value.(int64); isInteger {
		if target.Kind() == reflect.Int64 { // The seed: any 64-bit value, without rounding.
			target.SetInt(integer)
			return nil
		}
		number, isNumber = float64(integer), true
	}
	if !isNumber || number < 0 || math.IsNaN(number) || math.IsInf(number, 0) {
		return newValueError(path, value, "a finite number of at least 0")
	}
	if limit, err := strconv.ParseFloat(tag.Get("max"), 64); err == nil && number > limit {
		return newValueError(path, value, fmt.Sprintf("a number from 0 to %.0f", limit))
	}
	if target.CanFloat() {
		target.SetFloat(number)
		return nil
	}
	if number != math.Trunc(number) || number > 1<<53 {
		return newValueError(path, value, "a whole number up to 2^53")
	}
	target.SetInt(int64(number))
	return nil
}

func decodeArray(path string, value any, target reflect.Value) error {
	items, isArray := value.([]any)
	if !isArray {
		return newValueError(path, value, "an array")
	}
	target.Set(reflect.MakeSlice(target.Type(), len(items), len(items)))
	for index, item := range items {
		if err := decodeValue(formatItemPath(path, index, getItemName(item)), item, target.Index(index), ""); err != nil {
			return err
		}
	}
	return nil
}

// getItemName returns the name key of a table, or "" for any other value.
func getItemName(item any) string {
	source, _ := item.(table)
	name, _ := source["name"].(string)
	return name
}

func formatItemPath(path string, index int, name string) string {
	return fmt.Sprintf("%s[%s]", path, cmp.Or(name, strconv.Itoa(index)))
}

func decodeWindow(path string, value any, target *Window) error {
	var bounds []float64
	if err := decodeArray(path, value, reflect.ValueOf(&bounds).Elem()); err != nil || len(bounds) == 0 {
		return err
	}
	if len(bounds) != 2 || bounds[0] >= bounds[1] {
		return newValueError(path, value, "[start, end] with start below end")
	}
	*target = Window(bounds)
	return nil
}

var distributionKeys = map[string][]string{
	"constant":       {"kind", "value"},
	"uniform":        {"kind", "min", "max"},
	"exponential":    {"kind", "mean"},
	"weibull":        {"kind", "shape", "scale"},
	"choice":         {"kind", "values", "weights"},
	"bounded_pareto": {"kind", "alpha", "min", "max"},
	"lognormal":      {"kind", "median", "sigma", "min", "max"},
}

// decodeDistribution accepts a table, or a number as a constant.
func decodeDistribution(path string, value any, target *Distribution) error {
	source, isTable := value.(table)
	if !isTable {
		target.Kind = "constant"
		return decodeNumber(path, value, reflect.ValueOf(&target.Value).Elem(), "")
	}
	if err := decodeTable(path, source, reflect.ValueOf(target).Elem()); err != nil {
		return err
	}
	if err := rejectUnknownKeys(path, source, distributionKeys[target.Kind]); err != nil {
		return err
	}
	switch {
	case target.Max < target.Min && (target.Kind != "lognormal" || target.Max > 0):
		return newValueError(path+".max", target.Max, fmt.Sprintf("at least min = %v", target.Min))
	case target.Kind == "weibull" && target.Shape == 0:
		return newValueError(path+".shape", 0, "a positive number")
	case target.Kind == "bounded_pareto" && target.Alpha == 0:
		return newValueError(path+".alpha", 0, "a positive number")
	case target.Kind == "bounded_pareto" && target.Min == 0:
		return newValueError(path+".min", 0, "a positive number")
	case target.Kind == "choice":
		return normalizeChoice(path, target)
	}
	return nil
}

// normalizeChoice checks the weights, which are equal if omitted, and sorts by value.
func normalizeChoice(path string, target *Distribution) error {
	if len(target.Values) == 0 {
		return newValueError(path+".values", target.Values, "at least one value")
	}
	if len(target.Weights) == 0 {
		target.Weights = slices.Repeat([]float64{1}, len(target.Values))
	}
	if len(target.Weights) != len(target.Values) || slices.Max(target.Weights) == 0 {
		return newValueError(path+".weights", target.Weights, fmt.Sprintf("%d weights with a positive sum", len(target.Values)))
	}
	pairs := make([][2]float64, len(target.Values))
	for index := range pairs {
		pairs[index] = [2]float64{target.Values[index], target.Weights[index]}
	}
	slices.SortStableFunc(pairs, func(left, right [2]float64) int { return cmp.Compare(left[0], right[0]) })
	for index, pair := range pairs {
		target.Values[index], target.Weights[index] = pair[0], pair[1]
	}
	return nil
}

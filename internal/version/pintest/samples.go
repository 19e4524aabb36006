package pintest

import (
	"fmt"
	"reflect"
)

// EachField encodes a struct as it is, and then once for each of its fields with only that one changed.
// So a field that is added later is pinned with no change to the test.
func EachField[T any](base T, encode func(T) []byte) (lines []string) {
	sample := base
	var visit func(path string, v reflect.Value)
	visit = func(path string, v reflect.Value) {
		if v.Kind() == reflect.Struct {
			for i := range v.NumField() {
				visit(path+"."+v.Type().Field(i).Name, v.Field(i))
			}
		} else if fill(reflect.NewAt(v.Type(), v.Addr().UnsafePointer()).Elem()) { // That reaches unexported fields.
			if got := encode(sample); string(got) != string(encode(base)) {
				lines = append(lines, fmt.Sprintf("%s %x", path, got))
			}
			sample = base
		}
	}
	lines = append(lines, fmt.Sprintf("base %x", encode(base)))
	visit("", reflect.ValueOf(&sample).Elem())
	return lines
}

// fill gives v a value that shows its width and the order of its bytes.
func fill(v reflect.Value) bool {
	const number = 0x0102030405060708
	switch {
	case v.CanInt():
		v.SetInt(number >> (64 - v.Type().Bits()))
	case v.CanUint():
		v.SetUint(number >> (64 - v.Type().Bits()))
	case v.Kind() == reflect.Bool:
		v.SetBool(!v.Bool())
	case v.Kind() == reflect.String:
		v.SetString("text")
	case v.Kind() == reflect.Slice && v.Type().Elem().Kind() == reflect.Uint8:
		v.SetBytes([]byte("bytes"))
	case v.Kind() == reflect.Array && v.Len() > 0:
		return fill(v.Index(0))
	default:
		return false
	}
	return true
}

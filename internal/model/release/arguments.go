package release

import (
	"fmt"
	"regexp"
	"strings"
)

var (
	flagPattern           = regexp.MustCompile(`^--?[A-Za-z][\w.-]*$`)
	negativeNumberPattern = regexp.MustCompile(`^-\d+(\.\d+)?$`)
)

// Arguments are appended to an engine's command. Each is a flag, FLAG=VALUE, or
// a value of the preceding flag.
type Arguments []string

// Allowlist maps each flag that a release may use to a regular expression that
// each of its values must match in full. With an empty one, the flag takes no value.
type Allowlist map[string]string

type option struct {
	flag   string
	values []string
}

func (a Arguments) parseOptions() ([]option, error) {
	var options []option
	acceptsValue := false
	for _, argument := range a {
		flag, value, hasValue := strings.Cut(argument, "=")
		switch {
		case flagPattern.MatchString(flag) && hasValue:
			options, acceptsValue = append(options, option{flag, []string{value}}), false
		case flagPattern.MatchString(flag):
			options, acceptsValue = append(options, option{flag: flag}), true
		// An engine could read these as a flag, or as the name of a file of flags.
		case strings.HasPrefix(argument, "-") && !negativeNumberPattern.MatchString(argument), strings.HasPrefix(argument, "@"):
			return nil, fmt.Errorf("%q is neither a flag nor a value: write each flag and each value as its own list item", argument)
		case !acceptsValue:
			return nil, fmt.Errorf("%q does not follow a flag", argument)
		default:
			last := &options[len(options)-1]
			last.values = append(last.values, argument)
		}
	}
	return options, nil
}

// Validate reports an invalid entry.
func (l Allowlist) Validate() error {
	for flag, pattern := range l {
		if !flagPattern.MatchString(flag) {
			return fmt.Errorf("key %q is not a flag, such as --max-model-len", flag)
		}
		if _, err := regexp.Compile(pattern); err != nil {
			return fmt.Errorf("%s: %w", flag, err)
		}
	}
	return nil
}

// CheckArguments passes if l, which must be valid, allows every argument.
func (l Allowlist) CheckArguments(arguments Arguments) error {
	options, err := arguments.parseOptions()
	if err != nil {
		return err
	}
	for _, option := range options {
		pattern, isAllowed := l[option.flag]
		switch {
		case !isAllowed:
			return fmt.Errorf("%s is not in the worker's allowed_arguments", option.flag)
		case pattern == "" && len(option.values) > 0:
			return fmt.Errorf("the worker's allowed_arguments has %s without a value", option.flag)
		case pattern != "" && len(option.values) == 0:
			return fmt.Errorf("the worker's allowed_arguments requires a value for %s", option.flag)
		}
		compiled := regexp.MustCompile(pattern)
		compiled.Longest()
		for _, value := range option.values {
			if match := compiled.FindStringIndex(value); match == nil || match[1]-match[0] != len(value) {
				return fmt.Errorf("value %q of %s does not match `%s` in the worker's allowed_arguments", value, option.flag, pattern)
			}
		}
	}
	return nil
}

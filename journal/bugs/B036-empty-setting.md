# B36: An empty key in a node's settings discards the role's section

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestKeyWithoutAValueOverridesNothing` and `TestIntegerWithAThousandsSeparatorIsAnError` in `internal/file/yamlfile`
- **Changelog:** A key without a value in a node's `settings` keeps the role's value, and `32.000` for an integer is an error.
- **Upgrade step:** Rewrite any integer that ends in `.000`. To give one node a default that its role's section overrides, write the value.
- **Cost:** none

## Symptom

`settings: {limits: }`, as after commenting out its only entry, removed the role's `limits.max_tokens` from that router. `max_tokens: 32.000` was read
as 32.

## Cause

`Settings.Merge` let a null replace the role's value. The YAML library converts any float without a fraction to an integer.

## Fix

A null overrides nothing. A number such as `32.000` is refused for an integer field, and still accepted for a fraction or a string. The library does
not expose a field's type, so the document is loaded once more with a fraction added to such numbers.

## Verification

Without the fix the first test got `limits: null`, and the second no error. `dependencies/empty_node_setting_drops_section` and its control pass.

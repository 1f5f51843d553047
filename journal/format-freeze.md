# Freezing the stored formats

## Problem

Subtypes of a sealed type were numbered alphabetically. After adding a `Suspend` command, a stored `Unregister` decoded as
`Suspend`, and the fixture tests passed, because no fixture contains a node removal. Fixtures only cover what they happen to contain.

## Options

| Option | Result |
|---|---|
| Protocol Buffers | Changes every stored byte, so the positional reader would have to stay beside it for old data. Not built |
| An annotation with a number on every component and enum constant | The encoding has no field numbers, so the annotation could only repeat the position. Not built |
| `@Tag` on subtypes, and a checked-in description of positions | Chosen |

The description has one line for each record, subtype, enum constant and message id, whether or not a fixture uses it. Its roots are the
records that production code names by a class literal, so nobody has to register a new type.

Adding a component used to need a copy of the old record and a conversion, as `Cursor.Version1` is. With `@Since`, the reader of an older level
skips the component and decodes it from zeros, which every format reads as its empty value.

# A value is converted only if that changes nothing

## The problem

Testers, who are models, kept finding values that changed on their way in or out: a carriage return in a quoted cell, a wide decimal
in Parquet, a default that its own type could not read, the seconds of a time zone, an absent key that became `null`. Two of these had been left open
because the fix would refuse or change something that an earlier release accepted. The rule settles that: keep the value, or refuse and name the remedy.

## Typed reads

msgspec has no hook for a `float` field, so a type's code sees a rounded number. The value is therefore decoded again with the float on the number's other side.

| Option | Result |
|---|---|
| Look in the result for floats that a stored number rounds to, and compare only those (0.4.0) | It misses a float that the type's code has already replaced ([wrong-75](bugs/wrong-75-rounding-misleads-a-type.md)). |
| Replace every long number in the text, and compare everything | Not built. It would also move 64-bit ids and `Decimal`s, which are read exactly, and so refuse a type that computes from them. |
| Walk the stored value along msgspec's description of the type, replace only what `float` fields get, and compare everything | Chosen. The same walk finds times and dicts' keys, which were matched by their values before. |

Comparing everything would refuse a type with a field such as `default_factory=uuid4`. So the stored bytes are decoded a third time, and what differs
between two decodings of the same bytes is not counted.
Even so, a struct with one long number took 54 and 64 µs to read, against 97 and 102 before (two alternating runs, on a busy machine).

The cost is that a type which computes from a long `float`, as in `total = price * count`, is now refused, where 0.4.0 gave a product of the rounded number.
Allowing results that are nearly equal would need a threshold, and a difference of two long numbers passes none ([voe-02](bugs/voe-02-recomputed-number-is-refused.md)).
An object of a plain class that the type's code builds is compared by its `repr`, so one that shows only its address is not checked.

## Defaults

A dataclass's field that was never assigned, as when the record lacked it, is written with its default, unless that is `None`, has no form in JSON or does not fit the field.
Any other field that holds a default which does not fit it, as in `n: int = 1e6`, refuses the write. But `None` is written as `null`, which only an optional field reads back.

## Tables

Five entries described damaged tables whose bytes are also those of a sound one. Refusing them would refuse a file with no last line end, or with an
address in a cell. They are read by the standard, and the manual says so once.

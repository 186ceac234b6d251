"""What a question should answer, worked out a record at a time with fractions, and random questions to ask."""

import json
import operator
from decimal import Decimal
from fractions import Fraction
from functools import cmp_to_key, partial

from bucketlog.protocol.documents import encode_value

LACKING = object()
NUMBERS = [0, -0.0, 1, 1.0, -1, 2, 7, 0.1, 0.2, -2.5, 2**53, 2**53 + 1, 2.0**53, 1e23, 10**23, 10**400, -(10**400)]
NUMBERS += [Decimal("0.10000000000000000001"), Decimal("1e-400"), Decimal("9007199254740992.5")]
TEXTS = ["", "a", "a\0", "a\0b", "ab", "b", "1", "é", "\uffff", "😀", 'q"\\', "x" * 300, "x" * 300 + "y"]
VALUES = [*NUMBERS, *TEXTS, True, False, None, [], [1], [True], [1.0], {}, {"c": 1, "d": 2}, {"d": 2, "c": 1}]
VALUES += [["a", 1, 1.0, None], [[1], {"c": 1}, "É", "x" * 300 + "y"], [*range(300)], "AB"]
FIELDS = ["n", "t", "any", "in.c", "any.c", "é", 'q"', "."]
ORDERS = {"<": operator.lt, "<=": operator.le, ">": operator.gt, ">=": operator.ge}


def exact(value):
    return json.loads(encode_value(value, ""), parse_float=Fraction, parse_int=Fraction)


def field_of(value, field):
    if field == ".":
        return value
    for step in [field] if isinstance(value, dict) and field in value else field.split("."):
        value = value.get(step, LACKING) if isinstance(value, dict) else LACKING
    return value


def spelling(value):
    return json.dumps(value, sort_keys=True, default=lambda number: {"number": str(number)})


def holds(value, field, sign, wanted=None):
    found, wanted = field_of(value, field), exact(wanted)
    if sign == "missing":
        return found is LACKING or found is None
    if sign == "has":
        return isinstance(found, list) and spelling(wanted) in map(spelling, found)
    if sign == "~":
        return isinstance(found, str) and wanted.casefold() in found.casefold()
    if sign == "in":
        return found is not LACKING and spelling(found) in map(spelling, wanted)
    if type(found) is not type(wanted):
        return False
    return ORDERS[sign](found, wanted) if sign in ORDERS else (spelling(found) == spelling(wanted)) == (sign == "==")


def rows_of(records):
    return [(record.key, exact(record.value), record.version) for record in records]


def compared(sort, *rows):
    for name in sort:
        one, other = (field_of(row[1], name.removeprefix("-")) for row in rows)
        ranks = [{Fraction: 0, str: 1, bool: 2}.get(type(it), 3) for it in (one, other)]
        if ranks[0] != ranks[1]:
            return ranks[0] - ranks[1]
        if ranks[0] < 3 and one != other:
            return -1 if (one < other) != name.startswith("-") else 1
    return 0


def answer(rows, prefix="", start=None, end=None, reverse=False, limit=None, where=(), fields=None, sort=None):
    rows = [row for row in rows if row[0].startswith(prefix) and (start or "") <= row[0] < (end or "~")]
    rows = [row for row in rows if all(holds(row[1], *each) for each in where)][:: -1 if reverse else 1]
    rows = sorted(rows, key=cmp_to_key(partial(compared, sort or ())))[:limit]
    if fields is None:
        return rows
    return [(k, {f: it for f in fields if (it := field_of(v, f)) is not LACKING}, n) for k, v, n in rows]


def totals(rows, by, summed):
    groups = {} if by else {"[]": (0, 0)}
    for _, value, _ in rows:
        label = spelling([None if (it := field_of(value, field)) is LACKING else it for field in by])
        (count, total), amount = groups.get(label, (0, 0)), field_of(value, summed)
        groups[label] = count + 1, total + (amount if type(amount) is Fraction else 0)
    return sorted(groups.items())


def random_key(random):
    return f"{random.choice('aabc')}/{random.randrange(6)}/{random.randrange(12):02}"


def random_value(random):
    if random.random() < 0.04:
        return random.choice(VALUES)
    optional = {name: random.choice(VALUES) for name in ("any", "é", 'q"', "in.c") if random.random() < 0.5}
    return {"n": random.choice(NUMBERS), "t": random.choice(TEXTS), "in": {"c": random.randrange(3)}, **optional}


def random_condition(random, field):
    pool = {"n": NUMBERS, "t": TEXTS, "in.c": [0, 1, 2]}.get(field, VALUES) if random.random() < 0.9 else VALUES
    sign = random.choice(["==", "==", "in", "in", "!=", *ORDERS])
    if random.random() < (0.15 if pool is not VALUES else 0.5):
        member = random.choice([1, 7, True, None, "a", "É", [1.0], {"c": 1}, 299, "x" * 300])
        has = field, "has", member
        return random.choice([(field, "missing"), has, has, (field, "~", random.choice(["", "A", "b", "É", "XY"]))])
    if sign in ORDERS:
        pool = [it for it in pool if not isinstance(it, list | dict | None)]
    return field, sign, random.choices(pool, k=random.randrange(9)) if sign == "in" else random.choice(pool)


def random_question(random):
    asked = random.choice([["t", "n"], ["n", "n"], ["t"], ["any"], random.choices(FIELDS, k=random.randrange(3))])
    return {
        "prefix": random.choice(["", "", "a/", "a/", "a/3", "b"]),
        "start": random.choice([None, None, None, random_key(random)]),
        "end": random.choice([None, None, None, random_key(random)]),
        "reverse": random.random() < 0.3,
        "limit": random.choice([None, None, None, None, 0, 1, 5]),
        "where": [random_condition(random, field) for field in asked],
        "fields": random.choice([None, None, random.sample(FIELDS, 2)]),
        "sort": random.choice([None, None, [random.choice(["", "-"]) + it for it in random.sample(FIELDS, 2)]]),
    }

import re
from itertools import pairwise

from hypothesis import given
from hypothesis import strategies as st

from bucketlog.jobs.masking import Masker, secrets_in


def text(least, most):
    return st.text("abc", min_size=least, max_size=most).map(str.encode)


@given(st.lists(text(1, 5), max_size=3), text(0, 40), st.lists(st.integers(0, 40)))
def test_every_byte_of_every_secret_is_masked_wherever_the_stream_is_cut(secrets, data, cuts):
    hidden = {
        at + n for each in secrets for at in range(len(data)) if data.startswith(each, at) for n in range(len(each))
    }
    expected = re.sub(rb"#+", b"***", bytes(ord("#") if at in hidden else byte for at, byte in enumerate(data)))
    masker = Masker(secrets)
    parts = [masker.feed(data[start:end]) for start, end in pairwise([0, *sorted(cuts), 40])]
    assert b"".join(parts) + masker.feed(b"", is_last=True) == expected


def test_only_what_could_start_a_secret_is_held_back():
    masker = Masker([b"hunter22"])
    assert [masker.feed(part) for part in (b"done\n", b"a hun", b"t\n")] == [b"done\n", b"a ", b"hunt\n"]


def test_which_variables_are_secret():
    variables = {"GH_TOKEN": "ghp_123456\n", "USE_TOKEN": "1", "KEYBOARD": "dvorak", "PIN": "42", "EMPTY": ""}
    variables["SSH_KEY"] = "first line\n  second line"
    expected = {b"ghp_123456", b"42", b"first line\n  second line", b"first line", b"second line"}
    assert secrets_in(variables, ["PIN", "EMPTY", "UNSET"]) == expected

"""What the command prints for a question. The manual's page has the everyday examples, which are run too."""

import json


def test_groups_can_be_told_apart_and_are_safe_to_print(cli, teammate):
    teammate.commit(put={f"k/{n}": {"g": g, "n": 1.5} for n, g in enumerate([1, "1", None, "null", "", "a\tb", "a"])})
    lines = cli("scan", "--group-by", "g", "--sum", "n").out.splitlines()
    assert lines == [f"{shown}\t1\t1.5" for shown in ["1", "null", '""', '"1"', "a", '"a\\tb"', '"null"']]
    assert (cli("scan", "--sum", "n").out, cli("scan", "--sum", "n", "--count").out) == ("10.5\n", "7\t10.5\n")


def test_json_names_the_commit_and_keeps_warnings_off_standard_output(cli, teammate):
    at = {"commit": 1, "lineage": teammate.put("k/1", {"age": "41"}).lineage}
    assert cli.json("ls") == {"name": "k/", **at}
    done = cli("--json", "scan", "--where", "age>40", "--count")
    assert json.loads(done.out) == {"count": 0, **at} and "always text" in json.loads(done.err)["event"]
    for words in ["--keys", "--sum", "n"], ["--fields", "a,"], ["--where", "age"]:
        assert cli.error("scan", *words, code=2)["error"] == "InvalidInput"


def test_parquet_without_pyarrow_says_what_to_install(cli, tmp_path):
    (tmp_path / "pyarrow.py").write_text("raise ImportError")
    hidden = {"PYTHONPATH": str(tmp_path)}
    assert "pip install pyarrow" in cli("export", "-o", "out.parquet", code=2, env=hidden).err
    assert cli("export", "--format", "csv", env=hidden).out == "key\n"
    assert [path.name for path in cli.folder.iterdir()] == [".bucketlog"]


def test_a_sum_with_more_digits_than_any_value_may_have_is_refused(cli):
    for key in "ab":
        cli("put", key, f'{{"n": {"9" * 4300}}}')
    assert "9" * 4300 in cli("scan", "a", "--sum", "n").out
    assert "4,300 digits" in cli("scan", "--sum", "n", code=2).err

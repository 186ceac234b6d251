"""`completion`: scripts made from the commands' options. They never run bucketlog, so they answer at once."""

from collections.abc import Iterator
from shlex import quote

from bucketlog.cli.commands import COMMANDS
from bucketlog.cli.options import GLOBAL_OPTIONS, GLOBALS_WITH_VALUES, Option, takes
from bucketlog.cli.session import Session

_FAMILIES = list(dict.fromkeys(name.split()[0] for name in COMMANDS if " " in name))

# bash and zsh share this. It sets `offers` and `wants` from the words before the cursor, which are its arguments.
_CHOOSE = """\
_bucketlog_choose() {{
    local name= word= previous=
    for word in "$@"; do
        case $previous in {takes_value}) previous=; continue ;; esac
        previous=$word
        case $name,$word in
            lock,--) wants=files; return ;;
            *,-*) ;;
            ,*) name=$word ;;
            {families}) name="$name $word" ;;
        esac
    done
    case $name,$previous in
{cases}
    esac
}}
"""

_BASH = """\
_bucketlog() {
    local offers= wants= current=${COMP_WORDS[COMP_CWORD]}
    _bucketlog_choose "${COMP_WORDS[@]:1:COMP_CWORD-1}"
    COMPREPLY=()
    if [[ $wants == folders ]]; then
        compopt -o dirnames 2>/dev/null
    elif [[ $wants == files && ( $current != -* || -z $offers ) ]]; then
        compopt -o default 2>/dev/null
    else
        COMPREPLY=($(compgen -W "$offers" -- "$current"))
    fi
}
complete -F _bucketlog bucketlog
"""

_ZSH = """\
_bucketlog() {
    local offers= wants=
    _bucketlog_choose "${(@)words[2,CURRENT-1]}"
    if [[ $wants == folders ]]; then
        _files -/
    elif [[ $wants == files && ( $PREFIX != -* || -z $offers ) ]]; then
        _files
    else
        compadd -- ${=offers}
    fi
}
if [[ $funcstack[1] == _bucketlog ]]; then _bucketlog "$@"; else compdef _bucketlog bucketlog; fi
"""

_FISH = """\
function __bucketlog_is
    set -l name
    set -l previous
    for word in (commandline -opc)[2..-1]
        if not contains -- "$previous" {takes_value}; and not string match -q -- '-*' $word
            if test -z "$name"; or contains -- "$name" {families}
                set -a name $word
            end
        end
        set previous $word
    end
    test "$name" = "$argv"
end
complete -c bucketlog -f
"""


@takes(
    Option("SHELL", "bash, zsh or fish", choices=["bash", "zsh", "fish"]),
    example="source <(bucketlog completion bash)",
)
async def completion(session: Session) -> None:
    match session.args.shell:
        case "bash":
            script = _choose() + _BASH
        case "zsh":
            script = "#compdef bucketlog\n" + _choose() + _ZSH
        case _:
            script = _FISH.format(takes_value=" ".join(GLOBALS_WITH_VALUES), families=" ".join(_FAMILIES))
            script += "".join(f"complete -c bucketlog {rule}\n" for rule in _fish_rules())
    session.console.write(script.encode())


def _next_words(family: str) -> dict[str, str]:
    """The words that may follow, with their help."""
    start = f"{family} " if family else ""
    words = {name.removeprefix(start): command.help for name, command in COMMANDS.items() if name.startswith(start)}
    return {word.split()[0]: f"Manage {word.split()[0]}s" if " " in word else help for word, help in words.items()}


def _choose() -> str:
    cases = (f"        {pattern}) {action} ;;" for pattern, action in _cases())
    families = "|".join(f"{family},*" for family in _FAMILIES)
    return _CHOOSE.format(takes_value="|".join(GLOBALS_WITH_VALUES), families=families, cases="\n".join(cases))


def _cases() -> Iterator[tuple[str, str]]:
    def after_flags(name: str, options: list[Option]) -> Iterator[tuple[str, str]]:
        for option in options:
            if option.flags and option.placeholder:
                yield "|".join(f"{name},{flag}" for flag in option.flags), _action(_choices(option), [option])

    common = [*(flag for option in GLOBAL_OPTIONS for flag in option.flags if flag.startswith("--")), "--help"]
    yield from after_flags("*", GLOBAL_OPTIONS)
    for family in "", *_FAMILIES:
        yield f"{family},*", _action([*_next_words(family), *common], [])
    for command in COMMANDS.values():
        options = list(command.handler().options)
        yield from after_flags(quote(command.name), options)
        operands = [option for option in options if not option.flags]
        words = [word for option in options for word in option.flags[-1:] or _choices(option)]
        yield f"{quote(command.name)},*", _action([*words, *common], operands)


def _choices(option: Option) -> list[str]:
    return list(option.settings.get("choices", ()))


def _action(offers: list[str], options: list[Option]) -> str:
    placeholders = [option.placeholder for option in options]
    wants = "folders" if "DIR" in placeholders else "files" if "FILE" in placeholders else ""
    return f"offers={quote(' '.join(offers))} wants={wants}"


def _fish_rules() -> Iterator[str]:
    def when(name: str) -> str:
        return f"-n {quote(f'__bucketlog_is {name}'.strip())}"

    for family in "", *_FAMILIES:
        yield from (f"{when(family)} -a {word} -d {quote(help)}" for word, help in _next_words(family).items())
    yield from map(_fish_option, GLOBAL_OPTIONS)
    for command in COMMANDS.values():
        options = list(command.handler().options)
        yield from (f"{when(command.name)} {rule}" for option in options if (rule := _fish_option(option)))


def _fish_option(option: Option) -> str:
    parts = [f"-l {flag[2:]}" if flag.startswith("--") else f"-s {flag[1:]}" for flag in option.flags]
    if option.flags and option.placeholder:
        parts.append("-r" if option.placeholder == "FILE" else "-x")
    if option.placeholder == "FILE":
        parts.append("-F")
    elif offers := "(__fish_complete_directories)" if option.placeholder == "DIR" else " ".join(_choices(option)):
        parts.append(f"-a {quote(offers)}")
    return " ".join([*parts, f"-d {quote(option.help)}"]) if parts else ""

"""A file from an old branch lacks what newer ones added. So a setting is removed or loosened only by agreement."""

from collections.abc import Sequence

from bucketlog.errors import Conflict, InvalidInput

# Whether any removal is agreed to, or the list of those that a person was shown.
Agreed = bool | Sequence[str]


def removal_warning(removals: Sequence[str]) -> str:
    return f"This would {', and '.join(removals)}." if removals else ""


def require_agreed(removals: Sequence[str], agreed: Agreed) -> None:
    if removals and not agreed:
        raise InvalidInput(
            f"{removal_warning(removals)} The file may be out of date, so nothing was changed",
            advice="To agree, pass --allow-removal, or allow_removal=True.",
        )
    if not isinstance(agreed, bool) and not set(removals) <= set(agreed):
        raise Conflict("The settings in the file or the store are not those that were shown. Nothing was changed.")

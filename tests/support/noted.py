from bucketlog import OutcomeUnknown
from bucketlog.checkout import noted_ids


def noted_on(error):
    """The ids that its traceback would show. `asyncio.timeout` raises from the error that has the notes."""
    if isinstance(error, OutcomeUnknown):
        return [error.id]
    return noted_ids(error) or noted_on(error.__cause__) if error else []

"""Every record at one round: building it, uploading it and verifying it."""

"""Lists of users to erase."""

"""What a request asks for, in the one form that every dialect is translated into."""

# More from small pools

Twelve models on 216 servers make over thirty pools, most of two to ten servers, and those missed requests long before they were full.
This entry is being completed with the final runs.

No finds: `date` read 02:28:01 at the start, with a 02:30 deadline. Reading only; nothing was built or run. Leads are in the final message.

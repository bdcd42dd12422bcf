// Counts ten rides with StackExchange.Redis through `regrid agent`, each exactly once, whichever nodes fail.
//
//   dotnet run Rides.cs -- [HOST:PORT]
#:package StackExchange.Redis@2.8.58
#:property PublishAot=false

using System.Text.RegularExpressions;
using StackExchange.Redis;

// It sends nothing twice, and must wait longer than the agent's 5 s.
string agent = args.Length > 0 ? args[0] : "127.0.0.1:6379";
using ConnectionMultiplexer redis = await ConnectionMultiplexer.ConnectAsync($"{agent},syncTimeout=7000,asyncTimeout=7000");
for (int ride = 0; ride < 10; ride++)
{
    Console.WriteLine(await IncrementAsync(redis.GetDatabase(), "example:rides"));
}

// Outlasts an outage that leaves the outcome unknown. After NOTAPPLIED, which has no id, it writes anew.
static async Task<long> IncrementAsync(IDatabase database, RedisKey key)
{
    for (string id = ""; ;)
    {
        try
        {
            return id == "" ? await database.StringIncrementAsync(key) : (long)await database.ExecuteAsync("REG.RESOLVE", key, id);
        }
        catch (RedisServerException e) when (Regex.Match(e.Message, @"^(?:UNKNOWN .*? id=(\S+)|NOTAPPLIED )") is { Success: true } found)
        {
            id = found.Groups[1].Value;
        }
    }
}
